// Keeps what a block consumes, for `beforeSeal` and `declareLinks`.
import type { Decision, Declaration, Draft } from './seal.js'
import type { Block, ChainBlock } from './wire.js'

/** A draft that is filled in message by message. After `recheck`, begin a new one. */
export class BlockDraft implements Draft {
  readonly chainID: bigint
  readonly onBranch: Draft['onBranch']
  readonly timeoutMs?: number
  sources: bigint[] = []
  notice = 0n
  /** `rivalled` is set if another hash was given at the highest block's height, and `unhashed` if any message came with no block. */
  #drawn = new Map<bigint, { messages: bigint; highest?: Block; rivalled?: boolean; unhashed?: boolean }>()

  constructor({ chainID, onBranch, timeoutMs }: Omit<Draft, 'sources' | 'notice'>) {
    this.chainID = BigInt(chainID)
    this.onBranch = onBranch
    this.timeoutMs = timeoutMs
  }

  /**
   * Notes a message that the block consumes, with the valid answer to its check. `block` is the one in which its log was found, with the hash
   * that came with the log. Don't look the hash up later, by number: after a rollback that would name another block. If it is not known, give no block.
   * No link to that chain is then declared, nor if its highest messages came with two hashes: a link to the wrong block would invalidate this one.
   */
  add({ chainID, block }: { chainID: bigint; block?: Block }, checked: { notice: bigint }) {
    if (this.#drawn.size === 0 || checked.notice < this.notice) this.notice = checked.notice
    const source = BigInt(chainID) // A caller in JavaScript may give a string.
    if (!this.#drawn.has(source)) {
      this.#drawn.set(source, { messages: 0n })
      this.sources = [...this.sources, source]
    }
    const from = this.#drawn.get(source)!
    from.messages++
    if (!block) {
      from.unhashed = true
    } else if (!from.highest || BigInt(block.number) > from.highest.number) {
      from.highest = { number: BigInt(block.number), hash: block.hash }
      from.rivalled = false
    } else if (BigInt(block.number) === from.highest.number && block.hash !== from.highest.hash) {
      from.rivalled = true
    }
  }

  /** Takes some chains' messages out, as a decision's `halted` asks. */
  leaveOut(sources: bigint[]) {
    for (const source of sources) this.#drawn.delete(BigInt(source))
    this.sources = [...this.#drawn.keys()]
  }

  /** Returns what to give `declareLinks` for the block, once that has been sealed on a decision. */
  declaration(block: Block, decision: Decision): Declaration {
    const links: ChainBlock[] = []
    let messages = 0n
    for (const [chainID, from] of this.#drawn) {
      messages += from.messages
      if (from.highest && !from.rivalled && !from.unhashed && chainID !== this.chainID) links.push({ chainID, block: from.highest })
    }
    return { chainID: this.chainID, block, messages, links, nextNotice: decision.action === 'seal' ? decision.nextNotice : undefined }
  }
}
