package logindex_test

import "github.com/meridian-network/belay/internal/logindex/indextest"

type sample = indextest.Sample

const (
	averageLogs      = indextest.AverageLogs
	fullSegmentBytes = indextest.FullSegmentBytes
	hottestLogs      = indextest.HottestLogs
)

var (
	among          = indextest.Among
	chainA         = indextest.ChainA
	chainB         = indextest.ChainB
	contentOf      = indextest.ContentOf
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
	quiet          = indextest.Quiet
	run            = indextest.Run
	sealAndClose   = indextest.SealAndClose
	sealedIn       = indextest.SealedIn
	segmentPath    = indextest.SegmentPath
	store          = indextest.Store
)
