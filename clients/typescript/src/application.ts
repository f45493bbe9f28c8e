// Verified reads of results and queries from one endpoint.

import { check, encodeInteger, normalizeHex } from "./encoding.js";
import { type Endpoint, type FetchOptions, getErrorCode } from "./http.js";
import type { Reader } from "./reader.js";
import { checkExecution, checkResult, SUCCESS_CODE } from "./result.js";
import type { ExecutionProof, Level, Query, QueryResponse, ResultProof } from "./types.js";

/** The limit for all but hexadecimal digits, because other JSON takes many times its size to parse. */
const MAX_STRUCTURE_BYTES = 1 << 20;
/** The application chooses the size of a result's data, and of a query's value. This allows 32 MiB. */
const MAX_APPLICATION_RESPONSE_BYTES = (64 << 20) + MAX_STRUCTURE_BYTES;

function checkStructureSize(text: string): void {
  const pattern = /[^0-9a-fA-F]/g;
  let count = 0;
  while (count <= MAX_STRUCTURE_BYTES && pattern.test(text)) count++;
  check(
    count <= MAX_STRUCTURE_BYTES,
    `the response has over ${MAX_STRUCTURE_BYTES} bytes that are not hexadecimal`,
  );
}

export class ApplicationReader {
  constructor(
    private readonly reader: Reader,
    private readonly endpoint: Endpoint,
    private readonly signal: AbortSignal,
  ) {}

  /** The lookup by height works at any age, and only the lookup by id can wait. */
  async fetchResult(id: string, height: number, level: Level, mayWait: boolean): Promise<ResultProof> {
    const proof = await this.#fetchJson<ResultProof>(
      `/v1/blocks/${height}/results/${id}?level=${level}`,
    ).catch((error) => {
      if (getErrorCode(error) !== "not_found" || !mayWait) throw error;
      return this.#fetchJson<ResultProof>(
        `/v1/transactions/${id}/result?level=${level}&wait=true&timeout_ms=${this.reader.timing.waitTimeoutMs}`,
      );
    });
    return checkResult({ ...proof, execution: await this.#certifyExecution(proof?.execution, level) }, id);
  }

  async fetchQueryResponse(query: Query): Promise<QueryResponse> {
    const options = {
      body: JSON.stringify(query),
      ...(query.prove && { timeoutMs: this.reader.timing.provedQueryTimeoutMs }),
    };
    const response = await this.#fetchJson<QueryResponse>("/v1/query", options);
    encodeInteger("code", response?.code, 4);
    encodeInteger("app_height", response.app_height, 8);
    const { code, app_height, execution, proof_ops = [] } = response;
    const isSuccess = code === SUCCESS_CODE;
    check(execution || !(query.prove && isSuccess), "the execution proof is missing");
    check(Array.isArray(proof_ops), "proof_ops is not an array");
    for (const expected of [isSuccess ? query.app_height : undefined, execution?.app_height]) {
      check(
        (expected ?? app_height) === app_height,
        `expected app_height ${Number(expected)}, received app_height ${app_height}`,
      );
    }
    return {
      ...{ code, app_height, log: String(response.log) },
      key: normalizeHex("key", response.key),
      value: normalizeHex("value", response.value),
      proof_ops: proof_ops.map((operation) => ({
        type: String(operation?.type),
        key: normalizeHex("proof_ops.key", operation?.key),
        data: normalizeHex("proof_ops.data", operation.data),
      })),
      ...(execution && { execution: checkExecution(await this.#certifyExecution(execution, "full")) }),
    };
  }

  /** Verifies the finality object, and nothing else of `execution`. */
  async #certifyExecution(execution: ExecutionProof, level: Level): Promise<ExecutionProof> {
    const finality = await this.reader.checkFinality(this.endpoint, execution?.finality, level, this.signal);
    return { ...execution, finality };
  }

  async #fetchJson<T>(path: string, options: FetchOptions = {}): Promise<T> {
    const limits = { maxBytes: MAX_APPLICATION_RESPONSE_BYTES, timeoutMs: this.reader.timing.waitTimeoutMs };
    const text = await this.endpoint.fetchText(path, { ...limits, ...options, signal: this.signal });
    checkStructureSize(text);
    return JSON.parse(text);
  }
}
