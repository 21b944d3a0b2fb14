// Command asm writes the assembly of internal/base/hashing. `go generate ./internal/base/hashing` runs it.
package main

import "github.com/mmcloughlin/avo/build"

func main() {
	constants := plainConstants()
	for _, v := range []resumable{newAVX2(constants), &avx512{constants: constants}} {
		sum(v)
		absorb(v)
	}
	sum(newSliced())
	sumKeyed()
	build.Generate()
}
