// The JSON objects of the HTTP API. Bytes are hex strings.

export type Level = "preliminary" | "full" | "saved";

export interface Genesis {
  version: number;
  chain_id: string;
  genesis_time_ms: number;
  block_interval_ms: number;
  threshold: number;
  share_width?: number;
  group_key: string;
  development?: boolean;
  parameters?: { max_block_bytes?: number; max_delay_ms?: number };
  application?: { genesis_hash: string; max_block_gas?: number; skip_heights?: number[] };
  retain_blocks?: number;
  validators: GenesisValidator[];
}

/** The check against `chain_id` needs either `digest`, or `region`, `transport_key` and `share_keys`. */
export interface GenesisValidator {
  index: number;
  vote_key: string;
  region?: string;
  transport_key?: string;
  share_keys?: string[];
  digest?: string;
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

export interface FinalHeader {
  header: Header;
  block_hash: string;
}

export interface Aggregate {
  signers: string;
  signature: string;
}

/** `epoch` is that of the signers, if it differs from the header's. */
export interface SavedCertificate extends Aggregate {
  epoch?: number;
  height: number;
}

export interface Finality extends FinalHeader {
  preliminary: Aggregate;
  full?: { contributors: string; signature: string };
  saved?: SavedCertificate;
}

/** The other inputs of the last block's `metadata_hash`. */
export interface RegularHandover {
  kind: "regular";
  protocol_hash: string;
  execution_hashes: string[];
}

/** The keys of `epoch`. `finality` is that of the last block of the previous epoch. */
export interface EpochProof {
  epoch: number;
  group_key: string;
  vote_keys: string[];
  validator_data_hash: string;
  finality: Finality;
  handover: RegularHandover;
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

/** The inputs of a header's `metadata_hash`. */
export interface MetadataHashes {
  protocol_hash: string;
  next_epoch_hash: string;
  execution_hashes: string[];
}

/** The outcome of executing the block at `height` in the application. */
export interface Execution {
  app_height: number;
  height: number;
  transaction_count: number;
  results_root: string;
  app_hash: string;
}

/** `finality` is that of the later block that certifies the execution. */
export interface ExecutionProof extends Execution, MetadataHashes {
  finality: Finality;
}

/** Only code 0 is a success. Gas values are decimal strings. */
export interface TransactionResult {
  id: string;
  code: number;
  gas_wanted: string;
  gas_used: string;
  data: string;
}

export interface ResultProof extends TransactionResult {
  index: number;
  path: string[];
  execution: ExecutionProof;
  /** `{log, info, codespace, events}` as the endpoint has sent it. Nothing checks it, not even its type. */
  unverified?: unknown;
}

/** The application defines `path` and `data`. The default `app_height` is the latest. */
export interface Query {
  path: string;
  data: string;
  app_height?: number;
  prove?: boolean;
}

/** Only a check of `proof_ops` against `execution.app_hash` authenticates `key` and `value`. */
export interface QueryResponse {
  code: number;
  log: string;
  key: string;
  value: string;
  app_height: number;
  proof_ops: { type: string; key: string; data: string }[];
  execution?: ExecutionProof;
}

/** `never_included`: the block at `height` is past the expiry. `pending`: no block up to `height` holds it. */
export type Outcome =
  ({ outcome: "included" } & TransactionProof) | { outcome: "never_included" | "pending"; height: number };

/** What a validator reports about itself. An older validator omits the optional fields. */
export interface Status {
  index: number;
  version: string;
  state: "ready" | "syncing" | "no_quorum";
  voting: boolean;
  preliminary_height: number;
  full_height: number;
  saved_height: number;
  chain_id?: string;
  not_ready_reason?: string | null;
  down_validators?: number[];
  quorum_margin?: number | null;
  clock_error_ms?: number | null;
  vote_log?: "confirmed" | "unconfirmed" | "copy" | "lost" | null;
}
