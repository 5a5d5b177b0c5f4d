package geo

import (
	"iter"
	"math"
)

// Cell is a square of the plane.
type Cell struct{ X, Y int32 }

// CellOf gives the square of the given side that holds a point.
func CellOf(at Point, side float64) Cell {
	return Cell{int32(math.Floor(at.X / side)), int32(math.Floor(at.Y / side))}
}

// around gives the cell and its eight neighbours.
func (c Cell) around() (cells [9]Cell) {
	for i := range int32(len(cells)) {
		cells[i] = Cell{c.X + i%3 - 1, c.Y + i/3 - 1}
	}
	return cells
}

// Index finds the nearest of its points within a fixed reach. Once filled, it is safe for concurrent use.
type Index struct {
	Points []Point
	reach  float64
	cells  map[Cell][]int32
}

// NewIndex returns an index of the points.
func NewIndex(reach float64, points ...Point) *Index {
	index := &Index{reach: reach, cells: map[Cell][]int32{}}
	for _, point := range points {
		index.Add(point)
	}
	return index
}

// Add appends a point. It is listed in the nine cells around it, so that a search reads only one.
func (x *Index) Add(point Point) {
	for _, cell := range CellOf(point, x.reach).around() {
		x.cells[cell] = append(x.cells[cell], int32(len(x.Points)))
	}
	x.Points = append(x.Points, point)
}

// Nearest gives the index of the nearest point, if one is within reach.
func (x *Index) Nearest(at Point) (nearest int32, found bool) {
	least := x.reach * x.reach
	for _, i := range x.cells[CellOf(at, x.reach)] {
		if squared := at.squared(x.Points[i]); squared < least {
			nearest, found, least = i, true, squared
		}
	}
	return nearest, found
}

// Within gives the indexes of all the points within reach.
func (x *Index) Within(at Point) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		for _, i := range x.cells[CellOf(at, x.reach)] {
			if x.Reaches(i, at) && !yield(i) {
				return
			}
		}
	}
}

// Reaches reports whether point i is within reach.
func (x *Index) Reaches(i int32, at Point) bool { return at.Within(x.Points[i], x.reach) }
