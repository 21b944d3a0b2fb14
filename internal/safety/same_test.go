package safety

import (
	"reflect"
	"testing"
)

func TestAChainIsNotTheSameOnceAnyFieldHasChanged(t *testing.T) {
	var blank chain
	if !(Chain{&blank}).Same(Chain{&blank}.Apart()) {
		t.Fatal("a copy is not the same")
	}
	for k := range reflect.TypeFor[chain]().NumField() {
		var changed chain
		hidden := reflect.ValueOf(&changed).Elem().Field(k)
		makeNonZero(reflect.NewAt(hidden.Type(), hidden.Addr().UnsafePointer()).Elem())
		if (Chain{&blank}).Same(Chain{&changed}) {
			t.Errorf("Same overlooks %s", reflect.TypeFor[chain]().Field(k).Name)
		}
	}
}

func makeNonZero(v reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
	case reflect.Struct:
		makeNonZero(v.Field(0))
	case reflect.Array:
		makeNonZero(v.Index(0))
	case reflect.Bool:
		v.SetBool(true)
	default:
		v.SetUint(1)
	}
}
