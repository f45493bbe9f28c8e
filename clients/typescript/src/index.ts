export { Client, type ClientOptions } from "./client.js";
export { computeBlockHash, computeTransactionId, VerificationError } from "./encoding.js";
export type { Served } from "./endpoints.js";
export { encodeFinalityArguments, encodeGroupKey, encodeTransactionArguments } from "./evm.js";
export type { FollowOptions } from "./follow.js";
export { ApiError } from "./http.js";
export { NeverIncludedError } from "./submit.js";
export type * from "./types.js";
export { GroupVerifier, Verifier } from "./verifier.js";
