export { Client, type ClientOptions, type FollowOptions, type Served } from "./client.js";
export { computeBlockHash, computeTransactionId, VerificationError } from "./encoding.js";
export { encodeFinalityArguments, encodeGroupKey, encodeTransactionArguments } from "./evm.js";
export { ApiError } from "./http.js";
export type * from "./types.js";
export { GroupVerifier, Verifier } from "./verifier.js";
