package hashing

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/message"
)

// Every length of data up to three blocks is tried, in batches of every size up to a set of rows and a half.
func TestAgreesWithPackageMessage(t *testing.T) {
	for _, k := range kernels() {
		agreesWithPackageMessage(t, newBatch(k))
	}
}

// The longest inputs are too long for a group.
func TestReservedInputsAgreeWithGoEthereum(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, k := range kernels() {
		batch := newBatch(k)
		for length := range 10 * blockBytes {
			want := make([]common.Hash, length%19)
			for i := range want {
				input := batch.Reserve(length >> (i % 2))
				_, _ = random.Read(input)
				want[i] = crypto.Keccak256Hash(input)
			}
			got := make([]common.Hash, len(want))
			batch.Sum(got)
			if !slices.Equal(got, want) {
				t.Fatalf("%s, length %d: got %v, want %v", batch.name, length, got, want)
			}
		}
	}
}

// Each summer gets whole groups and parts of one, between inputs of other lengths and sums that are given.
func TestGroupsOfEverySizeAgreeWithGoEthereum(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, k := range kernels() {
		batch := newBatch(k)
		for count := range 3*maxWidth + 1 {
			for blocks := 1; blocks <= maxGroupedBlocks+1; blocks++ {
				var want []common.Hash
				for i := range count {
					input := batch.Reserve(blocks*blockBytes - 1 - int(random.Uint64()%blockBytes))
					_, _ = random.Read(input)
					if want = append(want, crypto.Keccak256Hash(input)); i%11 == 0 {
						batch.Add(nil, nil)
						batch.AddSum(common.Hash{byte(i)})
						want = append(want, crypto.Keccak256Hash(), common.Hash{byte(i)})
					}
				}
				got := make([]common.Hash, batch.Len())
				if batch.Sum(got); !slices.Equal(got, want) {
					t.Fatalf("%s, %d inputs of %d blocks: got %v, want %v", k.name, count, blocks, got, want)
				}
			}
		}
	}
}

func TestConsecutiveChecksumsAgreeWithPackageMessage(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, k := range kernels() {
		batch := newBatch(k)
		for count := range 3 * rowCount {
			at := message.Position{BlockNumber: random.Uint64(), Timestamp: random.Uint64(), LogIndex: uint32(random.Uint64() >> 33)}
			_, _ = random.Read(at.ChainID[:])
			hashes, got := make([]common.Hash, count), make([]common.Hash, count)
			for i := range hashes {
				_, _ = random.Read(hashes[i][:])
			}
			batch.ChecksumsFrom(at, hashes, got)
			for i := range hashes {
				if want := at.Checksum(hashes[i]); got[i] != want {
					t.Fatalf("%s, log %d of %d: got %v, want %v", k.name, i, count, got[i], want)
				}
				at.LogIndex++
			}
		}
	}
}

// In the tests above the portable kernel's library uses AVX2, where the processor has it.
func TestThePortableCodeGivesTheSame(t *testing.T) {
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=Agree")
	again.Env = append(os.Environ(), "GODEBUG=cpu.all=off")
	if said, err := again.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}

func agreesWithPackageMessage(t *testing.T, batch *Batch) {
	random := rand.NewChaCha8([32]byte{})
	for length := range 3 * blockBytes {
		var want []common.Hash
		var origins []common.Address
		var positions []message.Position
		for i := range length % (rowCount + maxWidth + 2) {
			topics, data := make([]common.Hash, i%5), make([]byte, length/(1+i%3))
			var origin common.Address
			at := message.Position{BlockNumber: random.Uint64(), Timestamp: random.Uint64(), LogIndex: uint32(random.Uint64())}
			for _, field := range [][]byte{data, origin[:], at.ChainID[:]} {
				_, _ = random.Read(field)
			}
			for k := range topics {
				_, _ = random.Read(topics[k][:])
			}
			batch.AddPayload(topics, data)
			origins, positions = append(origins, origin), append(positions, at)
			want = append(want, at.Checksum(message.LogHash(origin, message.PayloadHash(topics, data))))
		}
		got := make([]common.Hash, len(want))
		batch.Sum(got)
		batch.LogHashes(origins, got)
		batch.Checksums(got, func(i int) message.Position { return positions[i] })
		for i := range want {
			if got[i] != want[i] {
				t.Fatalf("%s, length %d, log %d of %d: got %v, want %v", batch.name, length, i, len(want), got[i], want[i])
			}
		}
	}
}

// FuzzEveryKernelAgreesWithGoEthereum cuts its bytes into inputs. Each two bytes of lengths give one's length.
func FuzzEveryKernelAgreesWithGoEthereum(f *testing.F) {
	random := rand.NewChaCha8([32]byte{})
	for count := range 40 {
		lengths, data := make([]byte, 2*count), make([]byte, 300)
		_, _ = random.Read(lengths)
		_, _ = random.Read(data)
		f.Add(lengths, data)
	}
	f.Fuzz(func(t *testing.T, lengths, data []byte) {
		var inputs [][]byte
		var want []common.Hash
		for ; len(lengths) >= 2 && len(inputs) < 64; lengths = lengths[2:] {
			input := make([]byte, int(lengths[0])<<(lengths[1]%6)+int(lengths[1]/6))
			for at := 0; at < len(input); at += len(data) + 1 {
				input[at] = byte(len(inputs) + at)
				copy(input[at+1:], data)
			}
			inputs, want = append(inputs, input), append(want, crypto.Keccak256Hash(input))
		}
		for _, k := range kernels() {
			batch, got := newBatch(k), make([]common.Hash, len(inputs))
			for _, input := range inputs {
				batch.Add(input, nil)
			}
			if batch.Sum(got); !slices.Equal(got, want) {
				t.Fatalf("%s: got %v, want %v", k.name, got, want)
			}
			for _, input := range inputs[:min(1, len(inputs))] { // Only inputs of one length reach the widest summer.
				want := make([]common.Hash, maxWidth)
				for lane := range want {
					batch.Add([]byte{byte(lane)}, input)
					want[lane] = crypto.Keccak256Hash([]byte{byte(lane)}, input)
				}
				got := make([]common.Hash, maxWidth)
				if batch.Sum(got); !slices.Equal(got, want) {
					t.Fatalf("%s, in a group: got %v, want %v", k.name, got, want)
				}
			}
		}
	})
}

func BenchmarkChecksums(b *testing.B) {
	for _, k := range kernels() {
		batch := newBatch(k)
		b.Run(k.name, func(b *testing.B) {
			hashes := make([]common.Hash, 128)
			for b.Loop() {
				batch.Checksums(hashes, func(int) message.Position { return message.Position{} })
			}
			b.ReportMetric(float64(b.Elapsed())/float64(2*b.N*len(hashes)), "ns/hash")
		})
	}
}

// BenchmarkPermutation gives the kernels short turns, so that a busy machine slows all alike.
func BenchmarkPermutation(b *testing.B) {
	const blocks, callsPerTurn = 3, 20
	var inputs [maxWidth]*byte
	var sums [maxWidth]common.Hash
	for lane := range inputs {
		inputs[lane] = &make([]byte, blocks*blockBytes)[0]
	}
	turns := map[string][]float64{}
	for b.Loop() {
		for _, k := range kernels() {
			for _, s := range k.summers {
				began := time.Now()
				for range callsPerTurn {
					s.sum(inputs[:], sums[:], blocks)
				}
				took, name := time.Since(began), fmt.Sprint(k.name, "x", s.width)
				turns[name] = append(turns[name], float64(took)/float64(callsPerTurn*blocks*s.width))
			}
		}
	}
	for name, all := range turns {
		slices.Sort(all)
		b.ReportMetric(all[len(all)/100], "best-ns/"+name)
		b.ReportMetric(all[len(all)/2], "median-ns/"+name)
	}
}
