// Command asm writes the assembly of internal/base/hashing. `go generate ./internal/base/hashing` runs it.
package main

import "github.com/mmcloughlin/avo/build"

func main() {
	constants := roundConstants()
	for _, v := range []vectors{newAVX2(constants), &avx512{constants: constants}} {
		sum(v)
		absorb(v)
	}
	sumKeyed()
	build.Generate()
}
