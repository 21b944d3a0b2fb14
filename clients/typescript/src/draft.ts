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
  #drawn = new Map<bigint, { messages: bigint; highest?: Block }>()

  constructor({ chainID, onBranch, timeoutMs }: Omit<Draft, 'sources' | 'notice'>) {
    this.chainID = BigInt(chainID)
    this.onBranch = onBranch
    this.timeoutMs = timeoutMs
  }

  /**
   * Notes a message that the block consumes, with the valid answer to its check. `block` is the one in which its log was found, with the hash
   * that came with the log. Don't look the hash up later, by number: after a rollback that would name another block. If it is not known, give no block.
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
    if (block && block.number >= (from.highest?.number ?? 0n)) from.highest = { number: BigInt(block.number), hash: block.hash }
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
      if (from.highest && chainID !== this.chainID) links.push({ chainID, block: from.highest })
    }
    return { chainID: this.chainID, block, messages, links, nextNotice: decision.action === 'seal' ? decision.nextNotice : undefined }
  }
}
