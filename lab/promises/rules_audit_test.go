package main

var auditPlants []violation
