// Package kerneltest holds a real verifier against the running kernel's ways of joining and reordering packets. Its
// cheater writes its own IP headers, and its tests need network namespaces, so they run only under .ci/stamps.
package kerneltest
