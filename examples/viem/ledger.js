// What deposits.js and relayer.js share: a file that keeps each stream's cursor together with the logs up to it.
// A real service would use one transaction of its database.
import { existsSync, readFileSync, renameSync, writeFileSync } from 'node:fs'
import { createBelayClient } from '../../clients/typescript/dist/src/index.js'

// BELAY has every validator's URL, with commas between them.
export const belay = createBelayClient(process.env.BELAY.split(','), { key: process.env.BELAY_KEY })

/** Returns what a file holds, or else what `create` gives, and a function that saves it whole or not at all. */
export async function openLedger(path, create) {
  const revive = (_, value) => (value?.bigint ? BigInt(value.bigint) : value)
  const replace = (_, value) => (typeof value === 'bigint' ? { bigint: `${value}` } : value)
  const ledger = existsSync(path) ? JSON.parse(readFileSync(path, 'utf8'), revive) : await create()
  function save() {
    writeFileSync(`${path}.new`, JSON.stringify(ledger, replace), { flush: true })
    renameSync(`${path}.new`, path)
  }
  save()
  return [ledger, save]
}

/** Returns an empty list of entries, with a cursor at a chain's present head. */
export async function fromNow(chainID, level) {
  return { cursor: (await belay.getBlockReport({ chainID, block: level })).block, entries: [] }
}

/** Obeys an event. `entryOf` makes an entry of a log, or nothing. It returns the entries that came, and those that went. */
export function obey(list, event, entryOf) {
  const came = (event.logs ?? []).flatMap((log) => entryOf(log) ?? []).map((entry) => ({ ...entry, block: event.block }))
  const stands = ({ block }) => block.number <= event.cursor.number
  const went = list.entries.filter((entry) => !stands(entry))
  list.entries = [...list.entries.filter(stands), ...came]
  list.cursor = event.cursor
  return { came, went }
}
