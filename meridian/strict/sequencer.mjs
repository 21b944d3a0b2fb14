// Puts drafts to Belay through the TypeScript client, for the scene `clients`: node sequencer.mjs CHAIN SOURCE URL...
// Each line that it reads is a draft, and each line that it writes is an outcome. sequencers.go describes both.
import { createInterface } from 'node:readline'
import { createBelayClient } from '../../clients/typescript/dist/src/index.js'

const [chainID, source] = process.argv.slice(2, 4).map(BigInt)
const belay = createBelayClient(process.argv.slice(4))
let owed
void belay.followRebuilds({ chainID, onRebuild: (rebuild) => (owed = rebuild.firstReplaced.hash) })

for await (const line of createInterface({ input: process.stdin })) {
  const draft = JSON.parse(line)
  const answer = await belay.check({ messages: [draft.Message], minLevel: 'cross-unsafe', executing: { chainID, timestamp: BigInt(draft.Timestamp) } })
  const onBranch = (block) => draft.Branch.includes(block.hash)
  const decision = await belay.beforeSeal({ chainID, sources: [source], notice: BigInt(draft.Notice), onBranch })
  console.log(JSON.stringify({ Verdict: answer.verdict, Action: decision.action, MaySeal: decision.maySeal(2000), Owed: owed }))
}
process.exit()
