// Downloads the keys that a response needs, from the endpoint that sent it: the proofs of epochs, and the complete genesis.
//
// All waiting requests meet a new epoch at once, so they share one download for each endpoint. They share none between
// endpoints, because a faulty one could claim an epoch and then stall everybody.
//
// A distant epoch takes one round trip while the group key is unchanged, together with the first eight. Otherwise a search
// finds each handover that has replaced that key.

import { rejectOnAbort, yieldToEventLoop } from "./attempt.js";
import { check, encodeInteger } from "./encoding.js";
import { type Endpoint, MAX_RESPONSE_BYTES } from "./http.js";
import type { EpochProof, Finality, Genesis, Level } from "./types.js";
import { LAST_SEQUENTIAL_EPOCH, UnknownEpochError, type Verifier } from "./verifier.js";

/** The proof of an epoch with 4,000 validators has 790 KB. */
const MAX_EPOCH_PROOF_BYTES = 1 << 20;
/** Each validator of a genesis has about 600 bytes of JSON, and 200 for each share key. */
const MAX_VALIDATOR_BYTES = 2048;
const MAX_SHARE_KEY_BYTES = 256;
/** The most epochs that one level of the search requests. */
const MAX_REQUEST_COUNT = 8;

type PendingEpoch = { epoch: number; proof?: EpochProof | undefined };

/** Returns up to `MAX_REQUEST_COUNT` evenly spaced epochs above `knownEpoch`, ascending. The last is `lastEpoch`. */
function selectEpochs(knownEpoch: number, lastEpoch: number): number[] {
  const length = Math.min(Math.max(lastEpoch - knownEpoch, 0), MAX_REQUEST_COUNT);
  const step = Math.floor((lastEpoch - knownEpoch) / length);
  return Array.from({ length }, (_, index) => lastEpoch - (length - 1 - index) * step);
}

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
      while (!this.verifier.hasEpoch(epoch)) await joinDownload(() => this.#searchEpochs(endpoint, epoch));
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

  /**
   * Installs `lastEpoch`. A handover that does not verify with the nearest known epoch waits for epochs between the two.
   * Each level of that search divides the distance by about `MAX_REQUEST_COUNT`, which bounds the stack.
   */
  async #searchEpochs(endpoint: Endpoint, lastEpoch: number): Promise<void> {
    const { verifier } = this;
    if (verifier.requiresCompleteGenesis) await this.#checkVoteKeys(endpoint);
    const prefetchUpTo = (epoch: number) =>
      this.#prefetchEpochs(endpoint, selectEpochs(verifier.findKnownEpoch(epoch), epoch));
    const knownEpoch = verifier.findKnownEpoch(lastEpoch);
    const firstEpochs =
      lastEpoch - knownEpoch <= MAX_REQUEST_COUNT
        ? selectEpochs(knownEpoch, lastEpoch)
        : [...selectEpochs(knownEpoch, LAST_SEQUENTIAL_EPOCH), lastEpoch];
    // The lowest epoch is on top.
    const stack: PendingEpoch[] =
      firstEpochs.length > 1 ? await this.#prefetchEpochs(endpoint, firstEpochs) : [{ epoch: lastEpoch }];
    for (let next = stack.pop(); next; next = stack.pop()) {
      const { epoch } = next;
      // The search of another endpoint may have passed it.
      if (epoch <= verifier.findKnownEpoch(lastEpoch)) continue;
      const proof = next.proof ?? (await this.#fetchEpoch(endpoint, epoch));
      const hasPrevious = verifier.hasEpoch(epoch - 1);
      await (hasPrevious ? verifier.loadKeys(epoch - 1) : yieldToEventLoop());
      // `addEpoch` would ignore the votes, which another verifier may need.
      if (hasPrevious && !verifier.requiresPreviousEpoch(epoch))
        verifier.verifyFinality({ ...proof.finality, saved: undefined });
      try {
        verifier.addEpoch(proof);
      } catch (error) {
        if (!(error instanceof UnknownEpochError)) throw error;
        stack.push({ epoch, proof }, ...(await prefetchUpTo(epoch - 1)));
      }
    }
  }

  /** Returns `epochs` in reverse order, without the proofs that have failed: on a slow link they may succeed singly. */
  async #prefetchEpochs(endpoint: Endpoint, epochs: number[]): Promise<PendingEpoch[]> {
    const requests = epochs.map(async (epoch) => ({
      epoch,
      proof: await this.#fetchEpoch(endpoint, epoch).catch(() => undefined),
    }));
    return (await Promise.all(requests)).reverse();
  }

  async #fetchEpoch(endpoint: Endpoint, epoch: number): Promise<EpochProof> {
    const proof = await endpoint.fetchJson<EpochProof>(`/v1/epochs/${epoch}`, {
      maxBytes: MAX_EPOCH_PROOF_BYTES,
    });
    check(proof?.epoch === epoch, `expected epoch ${epoch}, received epoch ${Number(proof?.epoch)}`);
    return proof;
  }
}
