// Downloads the proofs of the epochs that a response needs, from the endpoint that sent it.
//
// All waiting requests meet a new epoch at once, so they share one download for each endpoint. They share none between
// endpoints, because a faulty one could claim an epoch and then stall everybody.

import { rejectOnAbort } from "./attempt.js";
import { check, encodeInteger } from "./encoding.js";
import type { Endpoint } from "./http.js";
import type { EpochProof, Finality } from "./types.js";
import type { Verifier } from "./verifier.js";

/** The proof of an epoch with 4,000 validators has 790 KB. */
const MAX_EPOCH_PROOF_BYTES = 1 << 20;

export class EpochLoader {
  readonly #downloads = new Map<Endpoint, Promise<void>>();

  constructor(private readonly verifier: Verifier) {}

  /** Installs and decodes the keys that the unverified `finalities` name. */
  async loadEpochs(endpoint: Endpoint, finalities: Finality[], signal?: AbortSignal): Promise<void> {
    const listEpochs = (finality: Finality) => [
      finality?.header?.epoch,
      finality?.saved?.epoch ?? finality?.header?.epoch,
    ];
    for (const epoch of new Set(finalities.flatMap(listEpochs))) {
      encodeInteger("epoch", epoch, 8);
      while (this.verifier.latestEpoch < epoch) await rejectOnAbort(this.#joinDownload(endpoint), signal);
      await this.verifier.loadKeys(epoch);
    }
  }

  #joinDownload(endpoint: Endpoint): Promise<void> {
    const download =
      this.#downloads.get(endpoint) ??
      this.#fetchNextEpoch(endpoint).finally(() => this.#downloads.delete(endpoint));
    this.#downloads.set(endpoint, download);
    return download;
  }

  async #fetchNextEpoch(endpoint: Endpoint): Promise<void> {
    const epoch = this.verifier.latestEpoch + 1;
    const proof = await endpoint.fetchJson<EpochProof>(`/v1/epochs/${epoch}`, {
      maxBytes: MAX_EPOCH_PROOF_BYTES,
    });
    check(proof?.epoch === epoch, `expected epoch ${epoch}, received epoch ${Number(proof?.epoch)}`);
    await this.verifier.loadKeys(epoch - 1);
    this.verifier.addEpoch(proof);
  }
}
