import { concat, type Hash, keccak256, slice, toHex } from 'viem'
import type { Message } from './wire.js'

/** The contract from which a block emits each message that it consumes. An access list's entries are its storage keys. */
export const inboxAddress = '0x4200000000000000000000000000000000000022'

const bytes = (value: bigint, size: number) => toHex(value, { size })

/** Returns the entries that a transaction must declare, to consume some messages. */
export function toAccessList(...messages: Message[]): Hash[] {
  return messages.flatMap(({ identifier: { origin, blockNumber, logIndex, timestamp, chainID }, payloadHash }) => {
    const position = concat([bytes(blockNumber, 8), bytes(timestamp, 8), bytes(logIndex, 4)])
    const placed = keccak256(concat([keccak256(concat([origin, payloadHash])), bytes(0n, 12), position]))
    const lookup = concat(['0x01000000', bytes(BigInt.asUintN(64, chainID), 8), position])
    const extension = concat(['0x02', bytes(chainID >> 64n, 31)])
    const checksum = concat(['0x03', slice(keccak256(concat([placed, bytes(chainID, 32)])), 1)])
    return chainID >> 64n === 0n ? [lookup, checksum] : [lookup, extension, checksum]
  })
}
