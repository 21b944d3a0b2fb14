/** The budget holds maxRetries at most, and gains retriesPerSecond whatever else happens. */
const maxRetries = 1024
const retriesPerSecond = 200
/** These are kept for checks on their first pass over the validators. */
const reservedRetries = 32
/** What a retry earns if it gets a sure reply. It is more than it cost, so the checks that waited through a fault soon all go. */
const reward = 2

/**
 * Limits the attempts at checks after their first: hedges, moves to another validator, and later passes. Each new check earns one.
 * So while nobody can answer, the client sends about twice what it is given, and no more. Other calls never draw on it.
 */
export class RetryBudget {
  #left = maxRetries
  #countedAtMs = performance.now()

  /** Counts a new check. */
  earn() {
    this.#add(1)
  }

  reward() {
    this.#add(reward)
  }

  /** Takes a retry that is made in any case. */
  charge() {
    this.#add(-1)
  }

  allows(): boolean {
    return this.#add(0) >= 1
  }

  /** Takes a retry for a check that has had its first pass, if there is one to spare. */
  payForLater(): boolean {
    const spare = this.#add(0) >= 1 + reservedRetries
    if (spare) this.charge()
    return spare
  }

  #add(retries: number): number {
    const now = performance.now()
    const gained = ((now - this.#countedAtMs) / 1000) * retriesPerSecond
    this.#countedAtMs = now
    this.#left = Math.max(0, Math.min(maxRetries, this.#left + gained + retries))
    return this.#left
  }
}
