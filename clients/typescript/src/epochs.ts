// Downloads the keys that a response needs, from the endpoint that sent it: the proofs of epochs, and the complete genesis.
//
// All waiting requests meet a new epoch at once, so they share one download for each endpoint. They share none between
// endpoints, because a faulty one could claim an epoch and then stall everybody.

import { rejectOnAbort } from "./attempt.js";
import { check, encodeInteger } from "./encoding.js";
import { type Endpoint, MAX_RESPONSE_BYTES } from "./http.js";
import type { EpochProof, Finality, Genesis, Level } from "./types.js";
import type { Verifier } from "./verifier.js";

/** The proof of an epoch with 4,000 validators has 790 KB. */
const MAX_EPOCH_PROOF_BYTES = 1 << 20;
/** Each validator of a genesis has about 600 bytes of JSON, and 200 for each share key. */
const MAX_VALIDATOR_BYTES = 2048;
const MAX_SHARE_KEY_BYTES = 256;

export class EpochLoader {
  readonly #downloads = new Map<Endpoint, Promise<void>>();
  readonly #maxGenesisBytes: number;

  constructor(
    private readonly verifier: Verifier,
    { validators, share_width = 1 }: Genesis,
  ) {
    this.#maxGenesisBytes =
      MAX_RESPONSE_BYTES + validators.length * (MAX_VALIDATOR_BYTES + share_width * MAX_SHARE_KEY_BYTES);
  }

  /** Installs and decodes the keys that the unverified `finalities` need for `level`. */
  async loadKeys(
    endpoint: Endpoint,
    finalities: Finality[],
    level: Level,
    signal?: AbortSignal,
  ): Promise<void> {
    const joinDownload = (start: () => Promise<void>) =>
      rejectOnAbort(this.#joinDownload(endpoint, start), signal);
    const listEpochs = (finality: Finality) => [
      finality?.header?.epoch,
      finality?.saved?.epoch ?? finality?.header?.epoch,
    ];
    for (const epoch of new Set(finalities.flatMap(listEpochs))) {
      encodeInteger("epoch", epoch, 8);
      while (this.verifier.latestEpoch < epoch) await joinDownload(() => this.#fetchNextEpoch(endpoint));
      await this.verifier.loadKeys(epoch);
    }
    while (finalities.some((finality) => this.verifier.needsVoteKeyCheck(finality, level)))
      await joinDownload(() => this.#checkVoteKeys(endpoint));
  }

  async #checkVoteKeys(endpoint: Endpoint): Promise<void> {
    this.verifier.checkVoteKeys(await endpoint.fetchJson("/v1/genesis", { maxBytes: this.#maxGenesisBytes }));
  }

  #joinDownload(endpoint: Endpoint, start: () => Promise<void>): Promise<void> {
    const download = this.#downloads.get(endpoint) ?? start().finally(() => this.#downloads.delete(endpoint));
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
