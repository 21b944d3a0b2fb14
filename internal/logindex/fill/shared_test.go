package fill

import "github.com/meridian-network/belay/internal/logindex/indextest"

type sample = indextest.Sample

const (
	averageLogs      = indextest.AverageLogs
	fullSegmentBytes = indextest.FullSegmentBytes
)

var (
	among          = indextest.Among
	chainA         = indextest.ChainA
	chainAIsDead   = indextest.ChainAIsDead
	chainB         = indextest.ChainB
	contentOf      = indextest.ContentOf
	deadA          = indextest.DeadA
	endingNow      = indextest.EndingNow
	expectFinal    = indextest.ExpectFinal
	expectOnDisk   = indextest.ExpectOnDisk
	finalizeIn     = indextest.FinalizeIn
	flip           = indextest.Flip
	folderBytes    = indextest.FolderBytes
	forkOf         = indextest.ForkOf
	inMilliseconds = indextest.InMilliseconds
	manual         = indextest.Manual
	newPlatter     = indextest.NewPlatter
	newSample      = indextest.NewSample
	offerAll       = indextest.OfferAll
	onlyCopyCases  = indextest.OnlyCopyCases
	open           = indextest.Open
	overwrite      = indextest.Overwrite
	past           = indextest.Past
	put            = indextest.Put
	run            = indextest.Run
	sealedIn       = indextest.SealedIn
	segmentPath    = indextest.SegmentPath
	store          = indextest.Store
)
