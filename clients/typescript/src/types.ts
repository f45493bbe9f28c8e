// The JSON objects of the HTTP API. Bytes are hex strings.

export type Level = "preliminary" | "full" | "saved";

export interface Genesis {
  version: number;
  chain_id: string;
  genesis_time_ms: number;
  block_interval_ms: number;
  threshold: number;
  group_key: string;
  parameters?: { max_block_bytes?: number };
  validators: { index: number; vote_key: string }[];
}

export interface Header {
  epoch: number;
  height: number;
  view: number;
  slot: number;
  proposer: number;
  transaction_count: number;
  parent_hash: string;
  transactions_root: string;
  metadata_hash: string;
}

export interface Finality {
  header: Header;
  block_hash: string;
  preliminary: { signers: string; signature: string };
  full?: { contributors: string; signature: string };
  saved?: { height: number; signers: string; signature: string };
}

export interface Transaction {
  payload: string;
  expires_at_ms: number;
}

export interface TransactionProof {
  id: string;
  index: number;
  path: string[];
  finality: Finality;
}
