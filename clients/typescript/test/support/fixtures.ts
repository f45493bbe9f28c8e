import { readFileSync } from "node:fs";
import type { Finality, Genesis, Level, Transaction, TransactionProof } from "../../src/index.js";

interface Vectors {
  genesis: Genesis;
  transactions: Transaction[];
  transaction_ids: string[];
  valid: Record<Level, Finality> & { transaction: TransactionProof };
  invalid: Record<string, Finality | TransactionProof>;
}

export function readRepositoryFile(path: string): string {
  // This file runs from clients/typescript/dist/test/support.
  return readFileSync(new URL(`../../../../../${path}`, import.meta.url), "utf8");
}

export const vectors: Vectors = JSON.parse(readRepositoryFile("crates/crypto/tests/proof-vectors.json"));
/** The same cases. Their genesis has only the keys that verify certificates, so its `chain_id` cannot be checked. */
export const keyVectors: Vectors = JSON.parse(readRepositoryFile("crates/crypto/tests/vectors.json"));
/** The transaction of `vectors.valid.transaction`. */
export const provedTransaction = vectors.transactions[vectors.valid.transaction.index] as Transaction;
