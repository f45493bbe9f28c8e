export { type BatchResult, splitBatches } from "./batch.js";
export type { BlockRange } from "./block-range.js";
export { Client, type ClientOptions } from "./client.js";
export { computeBlockHash, computeTransactionId, VerificationError } from "./encoding.js";
export { PrunedError, type Served } from "./endpoints.js";
export {
  encodeFinalityArguments,
  encodeGroupKey,
  encodeSuccessArguments,
  encodeTransactionArguments,
} from "./evm.js";
export type { FollowOptions } from "./follow.js";
export { checkChainId, type GenesisCoverage } from "./genesis.js";
export { ApiError } from "./http.js";
export { ExecutionFailedError } from "./result.js";
export { NeverIncludedError } from "./submit.js";
export type * from "./types.js";
export { GroupVerifier, Verifier } from "./verifier.js";
