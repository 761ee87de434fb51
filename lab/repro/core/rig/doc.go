// Package rig holds the cluster and the load of the scripts in the folder above. They build load.go by itself.
package rig
