package main

import (
	"fmt"
	"reflect"

	"github.com/alecthomas/kong"
)

// rejectRepeatedFlags refuses a second value of a flag that takes one, since kong would drop the first.
func rejectRepeatedFlags(context *kong.Context) error {
	isGiven := make(map[*kong.Flag]bool)
	for _, element := range context.Path {
		flag := element.Flag
		if flag == nil || element.Resolved || flag.IsBool() || flag.Target.Kind() == reflect.Slice || flag.Target.Kind() == reflect.Map {
			continue
		}
		if isGiven[flag] {
			return fmt.Errorf("--%s is given more than once, but takes one value", flag.Name)
		}
		isGiven[flag] = true
	}
	return nil
}
