// Waiting for blocks to reach a level. All of a client's waits for one chain and level share one call.
import { setTimeout as sleep } from 'node:timers/promises'
import { type Hash, isHash } from 'viem'
import type { Cluster } from './cluster.js'
import { reconnectMs } from './notices.js'
import { type Block, decode, definite, encodeRequest, lacksMethod, type Level } from './wire.js'

/** One validator is asked to wait this long at a time. */
export const holdMs = 3000
/** Two calls of one crowd are this far apart, so that waits which begin together share one. */
const pauseMs = 10
/** A new block needs a new call, and the earlier ones run out by themselves. */
const maxCalls = 16
const maxBlocks = 1024

/**
 * A `live` block has reached the level. A `replaced` one has a finalized rival, and no notice names it.
 * A block is `unknown` only if it is older than the expiry window.
 */
export type BlockOutcome = { block: Block; status: 'live' | 'rolled-back' | 'invalid' | 'replaced' | 'unknown'; notice?: bigint }

export type WaitForBlock = { chainID: bigint; block: Block; minLevel: Level; signal?: AbortSignal }

/** `afterCall` is the last call that was begun before the wait. That one's reply may have been untrue for all of it. */
type User = { afterCall: number; resolve: (outcome: BlockOutcome) => void; reject: (error: unknown) => void }

/** Takes a block as it may come from a receipt, from JSON or from a database. */
export function readBlock(block: Block | undefined, advice: string): Block {
  const hash = String(block?.hash).toLowerCase() as Hash
  const isNumber = /^(\d+|0x[0-9a-f]+)$/i.test(String(block?.number)) && BigInt(block!.number) < 2n ** 64n
  if (!isNumber || !isHash(hash)) throw new Error(`belay: ${advice}`)
  return { number: BigInt(block!.number), hash }
}

const keyOf = ({ number, hash }: Block) => `${number} ${hash}`

const crowds = new WeakMap<Cluster, Map<string, Crowd>>()
/** The turn in which a wait was last answered. A new crowd starts there, as a validator that is paused takes seconds to fail. */
const answeredIn = new WeakMap<Cluster, number>()

export async function waitForBlock(cluster: Cluster, { chainID, minLevel, signal, ...given }: WaitForBlock): Promise<BlockOutcome> {
  const block = readBlock(given.block, 'give the block as {number: receipt.blockNumber, hash: receipt.blockHash}')
  signal?.throwIfAborted()
  const all = crowds.get(cluster) ?? crowds.set(cluster, new Map()).get(cluster)!
  const topic = `${chainID} ${minLevel}`
  if (!all.has(topic)) all.set(topic, new Crowd(cluster, { chainID, minLevel }, () => all.delete(topic)))
  return all.get(topic)!.wait(block, signal)
}

/** Keeps a call for all its blocks at one validator, and moves to the next when that fails. It ends when nobody waits. */
class Crowd {
  #waits = new Map<string, { block: Block; users: Set<User> }>()
  #calls = new Set<AbortController>()
  #latest?: AbortController
  #asked = 0
  #due = false
  #sending = false
  #turn: number
  /** How many validators have failed in a row, and how many of the last lack the method. */
  #failures = 0
  #tooOld = 0

  constructor(
    readonly cluster: Cluster,
    readonly topic: { chainID: bigint; minLevel: Level },
    readonly onEnd: () => void,
  ) {
    this.#turn = answeredIn.get(cluster) ?? 0
  }

  wait(block: Block, signal?: AbortSignal): Promise<BlockOutcome> {
    const key = keyOf(block)
    if (!this.#waits.has(key)) {
      this.#waits.set(key, { block, users: new Set() })
      void this.#send(true)
    }
    const { users } = this.#waits.get(key)!
    let leave = () => {}
    return new Promise<BlockOutcome>((resolve, reject) => {
      const user = { afterCall: this.#asked, resolve, reject }
      users.add(user)
      leave = () => {
        reject(signal!.reason)
        if (users.delete(user) && users.size === 0 && this.#waits.get(key)?.users === users) this.#forget(key)
      }
      signal?.addEventListener('abort', leave)
    }).finally(() => signal?.removeEventListener('abort', leave))
  }

  #forget(key: string) {
    if (!this.#waits.delete(key) || this.#waits.size > 0) return
    this.onEnd()
    for (const call of this.#calls) call.abort()
  }

  async #send(wanted: boolean) {
    this.#due ||= wanted
    if (this.#sending) return
    this.#sending = true
    await undefined // The waits that begin in this tick go in the first call.
    while (this.#due && this.#calls.size < maxCalls && this.#waits.size > 0) {
      if (this.#failures > 0 && this.#failures % this.cluster.validators.length === 0) await sleep(reconnectMs)
      this.#due = false
      if (this.#waits.size > 0) void this.#call()
      await sleep(pauseMs)
    }
    this.#sending = false
  }

  async #call() {
    const { validators, timeoutMs } = this.cluster
    const [call, number, turn] = [new AbortController(), ++this.#asked, this.#turn]
    this.#calls.add((this.#latest = call))
    const blocks = [...this.#waits.values()].map(({ block }) => block).sort((a, b) => Number(a.number - b.number))
    blocks.splice(maxBlocks / 2, blocks.length - maxBlocks) // That keeps the next to rise, and the first to fall.
    const body = encodeRequest('belay_awaitBlocks', [{ ...this.topic, blocks, wait: holdMs }])
    const reply = await this.cluster.ask(validators[turn % validators.length], body, holdMs + timeoutMs, call.signal)
    this.#calls.delete(call)
    const failed = !Array.isArray(reply.result)
    if (!failed) {
      answeredIn.set(this.cluster, turn)
      this.#tell(decode(reply.result), number)
    }
    const moves = failed && turn === this.#turn
    if (moves) this.#moveOn(reply.error)
    void this.#send(moves || call === this.#latest)
  }

  /** Ends the waits that are older than a call. A later call has the others' blocks, or will. */
  #tell(outcomes: BlockOutcome[], call: number) {
    this.#failures = this.#tooOld = 0
    for (const outcome of outcomes) this.#end(keyOf(outcome.block), (user) => user.resolve({ ...outcome }), call)
  }

  #moveOn(error: unknown) {
    this.#turn++
    this.#failures++
    this.#tooOld = lacksMethod(error) ? this.#tooOld + 1 : 0
    const refused = this.#tooOld > 0 ? this.#tooOld >= this.cluster.validators.length : definite(error)
    if (refused) for (const key of this.#waits.keys()) this.#end(key, (user) => user.reject(error))
  }

  #end(key: string, tell: (user: User) => void, call = Infinity) {
    const users = this.#waits.get(key)?.users
    for (const user of users ?? []) if (user.afterCall < call && users!.delete(user)) tell(user)
    if (users?.size === 0) this.#forget(key)
  }
}
