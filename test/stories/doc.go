// Package stories holds no code, only stories. In each, real validators run as
// processes of their own against a few chains that the test moves block by block.
// docs/cases.md says which story covers which case.
package stories
