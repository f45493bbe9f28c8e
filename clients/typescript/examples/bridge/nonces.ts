// The nonces of all payouts. A `Set` ends at 2^24 elements, and counts against the limit of the JavaScript heap.

/** A prime, so that nonces with a common stride use all buckets. */
const BUCKET_COUNT = 65_521;

/** Takes 8 to 16 bytes for each nonce, outside the heap. */
export class NonceSet {
  /** NaN marks the unused elements of a bucket. */
  readonly #buckets: Float64Array[] = Array(BUCKET_COUNT).fill(new Float64Array());
  readonly #lengths = new Uint32Array(BUCKET_COUNT);

  has(nonce: number): boolean {
    return (this.#buckets[Math.abs(nonce) % BUCKET_COUNT] as Float64Array).includes(nonce);
  }

  add(nonce: number): void {
    const index = Math.abs(nonce) % BUCKET_COUNT;
    const length = this.#lengths[index] as number;
    let bucket = this.#buckets[index] as Float64Array;
    if (length === bucket.length) {
      const larger = new Float64Array(Math.max(16, 2 * length)).fill(Number.NaN);
      larger.set(bucket);
      this.#buckets[index] = bucket = larger;
    }
    bucket[length] = nonce;
    this.#lengths[index] = length + 1;
  }
}
