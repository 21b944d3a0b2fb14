// Checks a transaction's first log with viem, and asks whether its chain could seal a block that consumes it.
// It asks both again after each notice. `make clients/typescript/dist` builds the client that it imports.
//
//   NODE_EXTRA_CA_CERTS=ca.pem BELAY_KEY=... node check.js https://VALIDATOR:9653,https://ANOTHER:9653 http://CHAIN:8545 TRANSACTION_HASH
import { createPublicClient, http } from 'viem'
import { belayActions, toMessage } from '../../clients/typescript/dist/src/index.js'

const [belayURLs, chainURL, hash] = process.argv.slice(2)
const client = createPublicClient({ transport: http(chainURL) }).extend(belayActions(belayURLs.split(','), { key: process.env.BELAY_KEY }))

const chainID = BigInt(await client.getChainId())
const [log] = (await client.getTransactionReceipt({ hash })).logs
const { timestamp } = await client.getBlock({ blockHash: log.blockHash })
const messages = [toMessage(log, { chainID, timestamp })]

async function check() {
  const executing = { chainID, timestamp: timestamp + 1n }
  const answer = await client.check({ messages, minLevel: 'cross-unsafe', executing, waitMs: 30_000 })
  console.log(answer.verdict, answer.level ?? answer.reason ?? answer.error.message)
  return answer
}

async function beforeSeal(notice) {
  const onBranch = async (block) => (await client.getBlock({ blockNumber: block.number })).hash === block.hash
  const decision = await client.beforeSeal({ chainID, sources: [chainID], notice, onBranch, timeoutMs: 10_000 })
  console.log('a sequencer would', decision.action)
}

const answer = await check()
if (answer.verdict !== 'valid') process.exit(1)
await beforeSeal(answer.notice)

await client.followNotices({
  after: answer.notice,
  async onNotice({ number, cause, chains }) {
    console.log(`notice ${number}: ${cause} touches chains`, chains.map((fall) => fall.chainID).join(' '))
    await check()
    await beforeSeal(answer.notice)
  },
})
